"""A case that is itself broken must fail, and never pass for a known bug or a skip."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from expect_failure import FAILED, HERE, PASSED, SKIPPED


def status_of(script: str) -> int:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "case.py").write_text(script)
        return subprocess.run([sys.executable, HERE / "expect_failure.py", "false", "10000", f"{folder}/case"]).returncode


class Verdicts(unittest.TestCase):
    def test_a_case_that_gives_a_verdict(self) -> None:
        self.assertEqual(status_of("from rig import *; expect('a', 'b', False); finish()"), PASSED)
        self.assertEqual(status_of("from rig import *; expect('a', 'a', True); finish()"), SKIPPED)
        self.assertEqual(status_of("from rig import *; give_up('it needs root')"), SKIPPED)

    def test_a_broken_case(self) -> None:
        for script in ("1 / 0", "import twins_rig; 1 / 0", "not Python", "", "import os; os.abort()", "exit(1)", "exit(2)"):
            with self.subTest(script):
                self.assertEqual(status_of(script), FAILED)


if __name__ == "__main__":
    unittest.main()
