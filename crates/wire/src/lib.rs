//! What Tidewater's processes say to each other.
