//! The gRPC messages and service, generated from `proto/`, where they are documented.

include!(concat!(env!("OUT_DIR"), "/tidewater.v1.rs"));
