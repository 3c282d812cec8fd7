"""Models, rules and windows, in one process."""
