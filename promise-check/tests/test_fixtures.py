"""The stored history, with one event of each type of the first release. `docs/formats.md` has the rules."""

import dataclasses
import os
from pathlib import Path

from promise_check import events
from promise_check.history import HistoryWriter, read_history

FIXTURE = Path(__file__).parents[2] / "fixtures/promise-history/v1/history.jsonl"


def build_event(event_type: type[events.Event]) -> events.Event:
    """Each required value follows from its field's name and type."""

    def build_value(field: dataclasses.Field) -> object:
        values = {bool: True, int: len(field.name), float: 0.5, list[str]: [field.name]}
        return values.get(field.type, field.name)

    required_fields = [
        field
        for field in dataclasses.fields(event_type)
        if field.default is field.default_factory is dataclasses.MISSING
    ]
    return event_type(**{field.name: build_value(field) for field in required_fields})


def list_leaf_types(base: type[events.Event]) -> list[type[events.Event]]:
    return [leaf for child in base.__subclasses__() for leaf in list_leaf_types(child)] or [base]


def test_reads_version_1_history() -> None:
    if "SORREL_CREATE_FIXTURES" in os.environ and not FIXTURE.exists():
        FIXTURE.parent.mkdir(parents=True, exist_ok=True)
        with FIXTURE.open("x") as file:
            writer = HistoryWriter(file)
            for event_type in list_leaf_types(events.Event):
                writer.append_event(build_event(event_type), "group")

    records = list(read_history(FIXTURE))

    assert len(records) == len(FIXTURE.read_text().splitlines()) - 1 > 0
    for record in records:
        assert record.time > 0
        assert (record.group, record.event) == ("group", build_event(type(record.event)))
