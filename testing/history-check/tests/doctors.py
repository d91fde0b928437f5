"""Ways to falsify an honest history."""

from collections.abc import Callable

from history_check.history import Fault

from .honest import START, Script

Doctor = Callable[[Script], object]


def amend(label: str, **fields: object) -> Doctor:
    return lambda script: script.amend(label, **fields)


def ask(label: str, **fields: object) -> Doctor:
    return lambda script: script.calls[label].request.update(fields)


def both(*doctors: Doctor) -> Doctor:
    return lambda script: [doctor(script) for doctor in doctors]


def fault(name: str, second: float, problem: str | None = None, target: str = "") -> Doctor:
    event = Fault(name, target, START + second, START + second + 2, problem)
    return lambda script: script.faults.append(event)


def repeated(label: str, second: float, **fields: object) -> Doctor:
    def doctor(script: Script) -> None:
        first = script.calls[label]
        script.add("copy", second, first.op, first.answer | fields, **first.request)

    return doctor
