//! Starts the control group of a new cluster.
//!
//! The nodes cannot tell a new cluster from a redeployment of its founders, and neither can a copy of
//! the operator's directory. The one that `create` wrote has a marker until it has seen the cluster
//! formed, which no copy can use. Any other needs the operator's statement that no other node runs, and
//! so does that one after [`MARKER_LIFETIME`], because its volume may have returned to a snapshot.
//!
//! A directory without the marker has seen the cluster formed, so new nodes have lost its data.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use sorrel_control::Operator;
use sorrel_net::config::write_file_atomically;
use sorrel_wire::frame::NodeId;

use super::files::ignore_not_found;
use super::layout::{Layout, TLS_FILE_NAME};
use super::membership::explain_error;
use crate::output::print_note;

const MARKER_FILE_NAME: &str = "unformed";

/// The original may stay unused while a copy forms the cluster and adds nodes.
const MARKER_LIFETIME: Duration = Duration::from_secs(3600);

impl Layout {
    /// Returns the founders that were left out after `grace_period`.
    pub async fn form_cluster(
        &self,
        grace_period: Duration,
        has_no_other_nodes: bool,
    ) -> Result<BTreeSet<NodeId>> {
        let operator = self.build_forming_operator(has_no_other_nodes)?;
        let operator = operator.set_has_served(!self.get_marker_file().exists());
        let result = operator.form_cluster(grace_period).await;
        let absent_ids = result.map_err(explain_error)?;
        self.mark_as_formed();
        Ok(absent_ids)
    }

    pub fn build_forming_operator(&self, has_no_other_nodes: bool) -> Result<Operator> {
        let may_lack_nodes = !has_no_other_nodes && !self.is_new();
        Ok(self.build_operator()?.set_may_lack_nodes(may_lack_nodes))
    }

    pub fn mark_as_new(&self) -> io::Result<()> {
        write_file_atomically(&self.get_marker_file(), self.read_file_identity()?)
    }

    pub fn mark_as_formed(&self) {
        let path = self.get_marker_file();
        // A copy may be read-only, and its marker permits nothing.
        if let Err(error) = ignore_not_found(std::fs::remove_file(&path))
            && self.is_unformed()
        {
            print_note(format_args!("warning: cannot delete {path:?}: {error}"));
        }
    }

    /// Returns whether `create` wrote this very directory recently, and it has not seen the cluster formed.
    pub fn is_new(&self) -> bool {
        let written_at = self
            .get_marker_file()
            .metadata()
            .and_then(|metadata| metadata.modified());
        self.is_unformed()
            && written_at.is_ok_and(|time| time.elapsed().is_ok_and(|age| age < MARKER_LIFETIME))
    }

    /// The same at any age.
    fn is_unformed(&self) -> bool {
        let marker = std::fs::read_to_string(self.get_marker_file());
        marker.is_ok_and(|marker| self.read_file_identity().is_ok_and(|text| text == marker))
    }

    fn get_marker_file(&self) -> PathBuf {
        self.get_operator_directory().join(MARKER_FILE_NAME)
    }

    /// Returns the ctime and the device of a file that no command rewrites. A snapshot keeps the ctime.
    fn read_file_identity(&self) -> io::Result<String> {
        let path = self.get_operator_directory().join(TLS_FILE_NAME);
        let change_time = sorrel_control::read_change_time(&path)?;
        Ok(format!("{change_time} {}", path.metadata()?.dev()))
    }
}
