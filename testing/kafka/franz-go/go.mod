// franz-go's own tests, which `make test-kafka` builds and runs unmodified.
module anabranch/franz-go

go 1.26.0

require github.com/twmb/franz-go v1.22.3
