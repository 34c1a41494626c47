"""Runs the plans of the conformance suite with the Python library. plan_test.go describes the protocol."""

import itertools
import json
import ssl
import sys
import threading
from collections.abc import Iterator
from typing import Any

import seqkv

output_lock = threading.Lock()


def encode_items(items: list[seqkv.Item]) -> list[dict[str, Any]]:
    return [
        {
            "Key": key.decode(),
            "Value": (value or b"").decode(),
            "Version": version,
            "Exists": value is not None,
            "ExpireTime": expire_time,
        }
        for key, value, version, expire_time in items
    ]


def decode_ttl(milliseconds: int | None) -> float | None:
    return None if milliseconds is None else milliseconds / 1000


def encode_range(start: bytes, end: bytes) -> dict[str, str]:
    return {"Start": start.decode(), "End": end.decode()}


def encode_outcome(outcome: seqkv.Outcome) -> dict[str, Any]:
    conflict = outcome.conflict
    return {
        "ID": outcome.transaction_id,
        "Status": outcome.status.name,
        "Version": outcome.version,
        "CommitTime": outcome.commit_time_microseconds,
        "AddResults": [{"Index": index, "Number": number} for index, number in outcome.add_results.items()],
        "Conflict": conflict
        and {
            "Reason": conflict.reason,
            "Key": conflict.key.decode(),
            "Range": encode_range(conflict.start, conflict.end),
            "Version": conflict.version,
            "WinnerID": conflict.winner_transaction_id,
        },
        "Failures": [
            {"Reason": f.reason, "Index": f.index, "Key": f.key.decode(), "Version": f.version, "Number": f.number}
            for f in outcome.failures
        ],
    }


def run_step(transaction: seqkv.Transaction, step: dict[str, Any], reads: list[dict[str, Any]]) -> None:
    key = step["Key"]
    match step["Kind"]:
        case "get":
            items = transaction.get_many(step["Keys"])
            reads.append({"Version": transaction.read_version, "Items": encode_items(items)})
        case "scan":
            page = transaction.scan(
                step["Prefix"], start=key, end=step["End"], limit=step["Limit"], reverse=step["Reverse"]
            )
            reads.append(
                {
                    "Version": transaction.read_version,
                    "Items": encode_items(page.items),
                    "More": page.continue_key is not None,
                    "ContinueKey": (page.continue_key or b"").decode(),
                    "Covered": encode_range(page.covered_start, page.covered_end),
                }
            )
        case "put":
            ttl = decode_ttl(step["TTL"])
            transaction.put(key, step["Value"], ttl=ttl, expire_time_microseconds=step["ExpireTime"])
        case "delete":
            transaction.delete(key)
        case "delete_range":
            transaction.delete_range(key, step["End"])
        case "add":
            transaction.add(key, step["Delta"], minimum=step["Min"], maximum=step["Max"], clamp=step["Clamp"])
        case "script":
            transaction.set_script(step["Value"], step["Keys"], step["Arguments"])
        case "version":
            transaction.require_version(key, step["Version"])
        case "exists":
            transaction.require_exists(key)
        case "absent":
            transaction.require_absent(key)
        case "value":
            transaction.require_value(key, step["Value"])
        case _:
            raise RuntimeError("the plan fails")


def run_watch(client: seqkv.Client, plan: dict[str, Any]) -> None:
    watch, result = plan["Watch"], {"Tag": plan["Tag"], "Events": []}
    try:
        events = (e for e in client.watch(watch["Prefix"], after_version=watch["AfterVersion"]) if e.changes)
        for event in itertools.islice(events, watch["Count"]):
            changes = [
                {
                    "Kind": change.kind.lower(),
                    "Key": change.key.decode(),
                    "Value": change.value.decode(),
                    "End": change.end.decode(),
                    "ExpireTime": change.expire_time_microseconds,
                }
                for change in event.changes
            ]
            result["Events"].append(
                {
                    "Version": event.version,
                    "ID": event.transaction_id,
                    "CommitTime": event.commit_time_microseconds,
                    "Changes": changes,
                }
            )
    except seqkv.Error as error:
        result.update(Reason=error.reason, Message=str(error))
    with output_lock:
        print(json.dumps(result), flush=True)


def copy_previous_values(transaction: seqkv.Transaction, events: list[seqkv.Event]) -> None:
    for event in events:
        change = event.changes[0]
        if change.key == b"p/stop" or change.previous is None:
            raise RuntimeError("the plan fails")
        transaction.add("out/count", 1)
        transaction.put(f"out/{event.version}", change.previous.value or b"absent")


def run_consumer(client: seqkv.Client, plan: dict[str, Any]) -> None:
    result = {"Tag": plan["Tag"]}
    try:
        client.create_consumer(plan["Consumer"], "p/", previous_values=True)
        client.run_consumer(plan["Consumer"], copy_previous_values, max_changes=2)
    except seqkv.Error as error:
        result.update(Reason=error.reason, Message=str(error))
    except RuntimeError:
        result.update(Reason="FUNCTION_FAILED")
    with output_lock:
        print(json.dumps(result), flush=True)


def read_history_lines(client: seqkv.Client) -> Iterator[str]:
    def trade(transaction: seqkv.Transaction) -> None:
        transaction.put("p/a", "new")
        transaction.put("q/a", "other")
        transaction.delete_range("p/b", "q/")

    version = client.run_transaction(trade, label="tráde").version
    yield next(event for event in client.watch("p/", after_version=version - 1, labels=True) if event.changes).label
    for past_version in (version, version - 1):
        for item in client.scan_as_of("p/", version=past_version):
            yield f"{item.key.decode()}={(item.value or b'').decode()}@{item.version}"
    continue_version = 0
    for _ in range(2):
        page = client.read_history("p/", limit=1, continue_version=continue_version)
        continue_version, entry = page.continue_version, page.entries[0]
        yield f"{entry.event.version} {entry.event.label} through {page.end_version}"
        for change in entry.event.changes:
            yield f"{change.key.decode()} was {((change.previous and change.previous.value) or b'').decode()}"
        yield from (key.decode() for key in entry.other_keys)
        yield from (f"{start.decode()} to {end.decode()}" for start, end in entry.other_ranges)


def run_history(client: seqkv.Client, plan: dict[str, Any]) -> None:
    result = {"Tag": plan["Tag"]}
    try:
        result["Lines"] = list(read_history_lines(client))
    except seqkv.Error as error:
        result.update(Reason=error.reason, Message=str(error))
    with output_lock:
        print(json.dumps(result), flush=True)


def run_snapshot(client: seqkv.Client, plan: dict[str, Any]) -> None:
    (get, scan), result = plan["Steps"], {"Tag": plan["Tag"]}
    try:
        with client.open_snapshot() as snapshot:
            rows = snapshot.scan_all(
                start=scan["Key"], end=scan["End"], page_size=scan["Limit"], reverse=scan["Reverse"]
            )
            reads = (snapshot.get_many(get["Keys"]), list(rows))
            result["Attempts"] = [{"Reads": [{"Version": snapshot.version, "Items": encode_items(r)} for r in reads]}]
    except seqkv.Error as error:
        result.update(Reason=error.reason, Message=str(error))
    with output_lock:
        print(json.dumps(result), flush=True)


def run_plan(client: seqkv.Client, plan: dict[str, Any]) -> None:
    result: dict[str, Any] = {"Tag": plan["Tag"], "Attempts": []}

    def run_attempt(transaction: seqkv.Transaction) -> None:
        attempt: dict[str, Any] = {"Reads": []}
        result["Attempts"].append(attempt)
        for step in plan["Steps"]:
            run_step(transaction, step, attempt["Reads"])
        attempt.update(ID=transaction.id, IsComplete=True)

    def record_outcome(outcome: seqkv.Outcome) -> None:
        result["Outcome"] = encode_outcome(outcome)
        if outcome.script_result is not None:
            result["ScriptResult"] = outcome.script_result.decode()

    try:
        outcome = client.run_transaction(
            run_attempt,
            idempotency_key=plan["IdempotencyKey"],
            idempotency_ttl=decode_ttl(plan["IdempotencyTTL"]),
            max_attempts=plan["MaxAttempts"],
        )
        record_outcome(outcome)
    except seqkv.OutcomeError as error:
        result.update(Reason=error.reason, Message=str(error))
        record_outcome(error.outcome)
    except seqkv.OutcomeUnknownError as error:
        result.update(Reason=error.reason, Message=str(error), UnknownID=error.transaction_id)
    except seqkv.Error as error:
        result.update(Reason=error.reason, Message=str(error))
    except Exception as error:
        result.update(Reason="FUNCTION_FAILED", Message=repr(error))
    with output_lock:
        print(json.dumps(result), flush=True)


def main() -> None:
    endpoints, token, authority_path = sys.argv[1:]
    tls = ssl.create_default_context(cafile=authority_path) if authority_path else None
    with seqkv.Client(endpoints, token=token, tls=tls) as client:
        for line in sys.stdin:
            plan = json.loads(line)
            run = run_watch if plan["Watch"] else run_snapshot if plan["ReadsSnapshot"] else run_plan
            run = run_history if plan["ReadsHistory"] else run
            threading.Thread(target=run_consumer if plan["Consumer"] else run, args=(client, plan)).start()


if __name__ == "__main__":
    main()
