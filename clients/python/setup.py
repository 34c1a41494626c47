"""Gives the package the version of the checkout's tag."""

import re
import subprocess
from contextlib import suppress
from pathlib import Path

from setuptools import setup

# The version without a tag. scripts/release.sh replaces it.
DEFAULT_VERSION = "0.1.0"


def get_version() -> str:
    version, git_directory = DEFAULT_VERSION, Path(__file__).resolve().parent / "../../.git"
    with suppress(OSError, subprocess.CalledProcessError):
        command = ["git", f"--git-dir={git_directory}", "describe", "--tags", "--exact-match", "--match=v[0-9]*"]
        version = subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()[1:]
    # PEP 440 has only these names for a prerelease.
    release, _, prerelease = version.partition("-")
    return version if re.fullmatch(r"((alpha|beta|rc)\.?\d*)?", prerelease) else f"{release}.dev0+{prerelease}"


setup(version=get_version())
