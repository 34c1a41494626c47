package resp

// StartServerWithResolveTimeout is StartServer with another limit on the queries after an unanswered commit.
var StartServerWithResolveTimeout = startServer
