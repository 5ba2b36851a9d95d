//! `sorrel device`: one device in a directory, driven from the command line.

mod archive;
mod arguments;
mod credit_command;
mod formatting;
mod handover;
mod inbox;
#[cfg(unix)]
mod job_control;
mod membership;
mod push;
mod qr_code;
mod run;
mod send;
mod stall;
mod status;
mod syncing;

pub use arguments::DeviceCommand;

impl DeviceCommand {
    /// Runs the command to completion.
    pub fn run(self) -> anyhow::Result<()> {
        // Commands write to standard output with blocking calls on this thread. The device has its
        // own thread, and the worker keeps the progress bar and the input of `run` going.
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            sorrel_net::process::build_thread_pool(builder.worker_threads(1).enable_all())?;
        runtime.block_on(async {
            match self {
                Self::Create(arguments) => archive::create_device(arguments).await,
                Self::GenerateRecoveryKey => archive::print_recovery_key(),
                Self::DeriveArchiveKey(arguments) => archive::print_archive_key(&arguments),
                Self::Export(arguments) => archive::export_archive(arguments).await,
                Self::Link(arguments) => membership::link_device(arguments).await,
                Self::Add(arguments) => membership::add_device(arguments).await,
                Self::Remove(arguments) => membership::remove_device(arguments).await,
                Self::Leave(arguments) => membership::leave_group(arguments).await,
                Self::Handover(arguments) => handover::hand_over_blobs(arguments).await,
                Self::Send(arguments) => send::send_blob(arguments).await,
                Self::Delete(arguments) => send::delete_blobs(arguments).await,
                Self::Recv(arguments) => inbox::receive_blobs(arguments).await,
                Self::Status(arguments) => status::print_status(arguments).await,
                Self::Run(arguments) => run::run_device(arguments).await,
                Self::Prune(arguments) => inbox::prune_inbox(arguments).await,
                Self::SetPush(arguments) => push::set_push_endpoint(arguments).await,
                Self::SetRelay(arguments) => membership::set_relay_url(arguments).await,
            }
        })
    }
}
