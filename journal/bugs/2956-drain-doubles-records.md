# Bug 2956: a drain doubled a producer's records

An independent test found it in an unreleased fix. [That fix's account](2648-drain-leaves-consumers-on-the-host.md) has its cause and its cure.
