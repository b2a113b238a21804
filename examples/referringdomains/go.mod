module example.com/referringdomains

go 1.26.4

// In a workspace this version duplicates the packages of genproto/googleapis/rpc.
exclude google.golang.org/genproto v0.0.0-20230410155749-daa745c078e1
