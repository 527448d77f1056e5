//! The gRPC messages and service, generated from `proto/`, where they are documented.
#![allow(missing_docs)]

include!(concat!(env!("OUT_DIR"), "/tidewater.v1.rs"));
