"""run.py must fail for each way in which a test can, and must hide no skip."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import run

PASSES = 'add_test(Passes "true")'


def outcome_of(suite: str, *ctest_lines: str) -> tuple[int, str]:
    """The exit status and the summary, for a build that has those tests."""
    with tempfile.TemporaryDirectory() as build:
        Path(build, "CTestTestfile.cmake").write_text("\n".join(ctest_lines))
        with (mock.patch.dict(run.SUITES, {suite: build}), mock.patch("sys.argv", ["run.py", suite, "--out", build]),
              contextlib.redirect_stdout(io.StringIO())):
            return run.main(), Path(build, "summary.txt").read_text()


class Run(unittest.TestCase):
    def test_each_kind_of_failure(self) -> None:
        for broken in ('add_test(Broken "false")', 'add_test(Broken "never-built")', 'add_test(Broken sh -c "kill $$")',
                       'add_test(Broken sleep 60)\nset_tests_properties(Broken PROPERTIES TIMEOUT 1)'):
            with self.subTest(broken):
                status, summary = outcome_of("release", PASSES, broken)
                self.assertEqual(status, 1)
                self.assertIn("== FAILED: Broken\n1 passed, 1 failed, 0 skipped\n", summary)

    def test_the_first_complaint_is_shown_however_much_follows(self) -> None:
        _, summary = outcome_of("release", 'add_test(Broken sh -c "echo a.cpp:1: Failure; echo why; seq 500; false")')
        self.assertIn("a.cpp:1: Failure\nwhy\n", summary)

    def test_googletests_skip(self) -> None:
        _, summary = outcome_of("release", r'add_test(Skips printf "a.cpp:1: Skipped\\nno leases\\n[  SKIPPED ] A.B")',
                                r"set_tests_properties(Skips PROPERTIES SKIP_REGULAR_EXPRESSION [==[\[  SKIPPED \]]==])")
        self.assertIn("== skipped: Skips: no leases\n", summary)

    def test_no_tests_is_a_failure(self) -> None:
        self.assertEqual(outcome_of("fuzz", 'add_test(LiveKnownBug.another_suites "true")')[0], 1)

    def test_a_report_fails_a_test_that_passed(self) -> None:
        status, summary = outcome_of("asan", 'add_test(Leaks sh -c [[echo leak > "${ASAN_OPTIONS#log_path=}.1"]])')
        self.assertEqual(status, 1)
        self.assertRegex(summary, "FAILED: the sanitizer's report .*asan_Leaks.1")

    def test_skips_and_excuses_are_told(self) -> None:
        status, summary = outcome_of("release", 'add_test(Skips sh -c "echo it needs root; exit 77")',
                                     "set_tests_properties(Skips PROPERTIES SKIP_RETURN_CODE 77)",
                                     'add_test(Stalls echo "EXCUSED: 2 frames")')
        self.assertEqual(status, 0)
        self.assertIn("== skipped: Skips: it needs root\n", summary)
        self.assertIn("== within Stalls: EXCUSED: 2 frames\n1 passed, 0 failed, 1 skipped\n", summary)


if __name__ == "__main__":
    unittest.main()
