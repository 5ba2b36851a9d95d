//! TLS, framed links and metrics endpoints shared by the processes.
