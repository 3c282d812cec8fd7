"""Membership, credentials, status and the promises under faults."""
