//! The sorrel command line.
