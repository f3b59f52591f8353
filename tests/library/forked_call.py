"""Runs a function in a child of fork(), which inherits the handles of the test."""

import contextlib
import multiprocessing

_CONTEXT = multiprocessing.get_context("fork")


@contextlib.contextmanager
def start_child(function):
    """Yields the process that runs function(pipe), and the other end of that pipe."""
    parent_pipe, child_pipe = _CONTEXT.Pipe()
    process = _CONTEXT.Process(target=function, args=[child_pipe])
    process.start()
    child_pipe.close()
    try:
        yield process, parent_pipe
    finally:
        process.kill()
        process.join()
        parent_pipe.close()


def call_in_child(function):
    """Returns the result of function()."""
    with start_child(lambda pipe: pipe.send(function())) as (_, pipe):
        return pipe.recv()
