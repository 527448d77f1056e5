//! A validator, and the collector that turns votes into certificates.
