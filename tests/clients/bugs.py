"""Marks the tests of open bugs. `tests/tidy.rs` ties each mark to a known issue."""

import pytest


def open_bug(name: str, error: type[BaseException]) -> pytest.MarkDecorator:
    """The test must raise `error`, so a fix makes it fail until the mark is taken off."""
    return pytest.mark.xfail(raises=error, reason=f"journal/bugs/{name}.md", strict=True)
