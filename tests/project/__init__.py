"""The manual, the packages and the tools."""
