"""Runs the plans of the conformance suite with the Python library. plan_test.go describes the protocol."""

import itertools
import json
import ssl
import sys
import threading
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
            threading.Thread(target=run, args=(client, plan)).start()


if __name__ == "__main__":
    main()
