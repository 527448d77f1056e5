//! The build script of every crate that defines gRPC services. It generates code for all files in
//! that crate's `proto/`, with `tidewater_net::Codec`, and needs no system `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut paths = Vec::from_iter(std::fs::read_dir("proto")?.flatten().map(|file| file.path()));
    paths.sort();
    let files = protox::compile(paths, ["proto"])?;
    // The codec counts only a message's own fields, so no message within another may hold a list.
    let messages = || files.file.iter().flat_map(|file| &file.message_type);
    let fields = Vec::from_iter(messages().flat_map(|message| &message.field));
    for message in messages() {
        let name = format!(".{}", message.name());
        let is_inner = fields.iter().any(|field| field.type_name().ends_with(&name));
        if is_inner && message.field.iter().any(|it| it.label().as_str_name() == "LABEL_REPEATED") {
            return Err(
                format!("{} holds a list, and is a field of a message", message.name()).into()
            );
        }
    }
    // The codec chooses its bound by a message's name.
    let mut config = tonic_prost_build::Config::new();
    config.enable_type_names();
    tonic_prost_build::configure()
        .build_transport(false)
        .bytes(".")
        .codec_path("tidewater_net::Codec")
        .compile_fds_with_config(files, config)?;
    Ok(())
}
