"""The planted bugs of the simulation still apply to the sources."""

from simulation.run_mutants import MUTANTS, ROOT_DIRECTORY


def test_each_mutant_matches_its_source_once():
    assert [
        name
        for name, (relative_path, original, _) in MUTANTS.items()
        if (ROOT_DIRECTORY / "src" / relative_path).read_text().count(original) != 1
    ] == []
