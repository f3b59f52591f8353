# Typed views of shared memory

## The problem

Comments said which role writes each field. The simulation checked 27 of them against a separate table, at run time,
and only on the paths that a seed reached. A second writer breaks the argument by which a kill is harmless.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| `mprotect` per role | It works on pages, while owners differ by field |
| A struct of references per role, with `const` for the others' fields | 379 declarations take `const SharedState&`, and `pool/` and `registry/` serve every role, so they would become templates |
| A key object that each service receives and passes to every store | About 130 stores and the constructors above them change, and gain nothing over the next row |
| The owner in the field's type, and the key as a default argument that compiles only in that role's modules | Chosen |

Each role already was a CMake target, so `pagepool_grant_views()` states the role once. No store in a role's own module
changed. A dozen functions of lower modules write on a role's behalf, and now say so in their signatures.
The key is an empty class, so the generated code is the same.

## Limits

- The compiler checks modules, not processes. `resize/` has functions that the supervisor calls at the start, and
  `recovery/` has three views. So the simulation still checks the process of each atomic store, now from the field's type.
- Page table entries, frame descriptors, channels and hints have many writers by design, and no owner.
- Tests and benchmarks have every view.
