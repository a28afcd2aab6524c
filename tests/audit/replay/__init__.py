"""The replay audit. README.md describes it."""
