import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT_PATH = Path(__file__).parents[2] / "tools" / "check_layers.py"


@pytest.mark.parametrize(
    ("module", "dependency", "expected_message"),
    [
        ("pool", "base", ""),
        ("pool", "pool", ""),
        ("base", "pool", "file.cc:1: module base must not include module pool"),
        ("resize", "checkpoint", "module resize must not include module checkpoint"),
        ("library", "resize", "module library must not include module resize"),
        ("unlisted", "base", "module unlisted has no layer"),
    ],
)
def test_only_downward_includes_pass(tmp_path, module, dependency, expected_message):
    (tmp_path / module).mkdir()
    (tmp_path / module / "file.cc").write_text(f'#include "{dependency}/header.h"\n')
    result = subprocess.run([sys.executable, SCRIPT_PATH, tmp_path], capture_output=True, text=True)
    assert result.returncode == (1 if expected_message else 0)
    assert expected_message in result.stderr
