# ACL3

See [ACL1](ACL1.md), which has the same cause.
