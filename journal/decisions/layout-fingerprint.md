# Detecting a library with another shared-memory layout

**Problem.** A stale build of the library aborted its host process at attach. `ControlHeader` had grown
and the manual layout version had not, so the library looked for its slot at the wrong offset and
failed the check that the slot is reserved. Four of about thirty shared structs asserted their size.

| Option | Verdict |
|---|---|
| A size assertion for every struct | The version stays manual: a developer can update the assertion alone. |
| A hash of `sizeof` and `offsetof` | The list of fields is manual, and it misses reordered enumerators and bit widths. |
| A hash of the git revision | Absent from a source archive, blind to uncommitted edits, and every server fix would need a new library. |
| A hash of the declarations (chosen) | Nothing to maintain. It follows the includes of `shared_state.cc` and `attach_protocol.h`. |

The hash ignores comments and white space. It errs towards refusal: renaming a field, or editing a
helper in an included header such as `base/units.h`, changes it too. The sizes of the header and of the
segment are mixed in, for a compiler or ABI that lays the same source out differently.
`kLayoutRevision` remains for a change of meaning that no declaration shows.

The supervisor compares the fingerprint before it reserves a slot, and `SharedState::open` compares it
again. `tests/tools/test_layout_hash.py` edits copies of the sources; three of its five layout changes
keep every struct size. An end-to-end test attaches a library that was linked with another hash.
