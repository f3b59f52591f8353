"""Lets the test of an open bug fail as expected only at the bug's own assertion.

@pytest.mark.xfail(raises=BugAssertionError, strict=True, reason="...")
def test_name(server):
    ...  # A failure of the setup fails the test.
    with mark_bug_assertion():
        assert actual == expected
"""

import contextlib


class BugAssertionError(AssertionError):
    """An assertion inside mark_bug_assertion() failed."""


@contextlib.contextmanager
def mark_bug_assertion(*error_types):
    """Converts AssertionError, and any of `error_types`, to BugAssertionError."""
    try:
        yield
    except (AssertionError, *error_types) as error:
        raise BugAssertionError(f"{type(error).__name__}: {error}") from error
