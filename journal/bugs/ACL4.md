# ACL4

See [ACL2](ACL2.md), which has the same cause.
