"""Runs the real programs in private namespaces. regressions/README.md is the manual."""
