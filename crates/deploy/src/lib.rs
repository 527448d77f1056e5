//! Making a network's keys and files, and supervising its processes.
