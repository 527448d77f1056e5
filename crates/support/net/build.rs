//! Generates the gRPC code from `proto/`, with no need for a system `protoc`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = protox::compile(["ledger.proto", "peer.proto", "validator.proto"], ["proto"])?;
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
    tonic_prost_build::configure()
        .build_transport(false)
        .bytes(".")
        .codec_path("crate::codec::Codec")
        .compile_fds(files)?;
    Ok(())
}
