package pki

// Operator is the role of someone who may see the cluster's status, and nothing else.
const Operator Role = "operator"
