# ACL19

See [ACL9](ACL9.md).
