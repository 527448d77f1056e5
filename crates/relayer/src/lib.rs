//! The courier, and the watch for conflicts.
