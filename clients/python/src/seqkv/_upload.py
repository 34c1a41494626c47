"""Timeouts for commands that are slow to upload."""

MIN_LARGE_COMMAND_BYTES = 32 << 10
# The longest attempt of a call whose timeout doubles.
SLOW_UPLOAD_SECONDS = 2.0


class UploadHistory:
    """Tells which commands need 5 s for one attempt.

    A node is silent during an upload, whose progress the buffers of kernels and proxies hide.
    """

    def __init__(self) -> None:
        # The size of the last slow command, or 0 if a similar one has been fast since.
        self._slow_bytes = 0

    def is_slow(self, command_bytes: int) -> bool:
        return 0 < self._slow_bytes <= 2 * command_bytes

    def record_call(self, command_bytes: int, elapsed_seconds: float) -> None:
        if command_bytes >= MIN_LARGE_COMMAND_BYTES and elapsed_seconds >= SLOW_UPLOAD_SECONDS:
            self._slow_bytes = command_bytes
        elif self.is_slow(command_bytes):
            self._slow_bytes = 0
