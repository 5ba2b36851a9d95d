# 44.1 Two machines can open one Node directory on a shared file system

**Found by** a model that read the code. It was not run on two machines.

**Cause.** A socket accepts connections only on the kernel that has bound it. So a second machine took the first one's lock for dead and deleted it, and both would have written to the database.

**Fix.** The socket's name has the kernel's boot ID. On NFS, SMB, Ceph, 9P, FUSE and the cluster file systems, one with another ID counts as live. On a local file system it is from before a reboot, or from a machine that has given up the volume.

**Cost.** After a crash of the machine, a directory on such a file system opens only once the socket that the error names is deleted.

**Residual.** It needs Linux, and sockets of 0.4.0 have no ID.

**Test.** `keeps the socket of another machine only on a shared file system`, which replaces the result of `statfs`.
