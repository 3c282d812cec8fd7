"""Runs the tests of all suites from one queue, the longest first. See docs/internals/testing.md."""
