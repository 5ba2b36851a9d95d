# 30.20 A cursor's size shows the senders, two reads are unbounded, and UTF-16 keys are refused

**Found by** two models that tested privacy and input.

**Symptom.** A cursor grew by 49 bytes per sender. A huge cursor took gigabytes, and a FIFO blocked a restore. Key files from PowerShell and keys with typographic dashes were refused.

**Cause.** The cursor had no padding, its files were trusted, and key files were read as UTF-8.

**Fix.** The cursor is padded like a segment. One function reads all files of an archive, and requires a regular file of up to 32 MiB. Both kinds of key file are decoded by their byte order mark.

**Cost.** A cursor has 4 KiB.

**Test.** `test_archive_directories.py` and `parses_keys_as_people_type_them_and_rejects_typing_errors`.
