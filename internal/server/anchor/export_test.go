package anchor

const MaxUnderWay = maxUnderWay
