#pragma once
#include <cstdlib>
#define KNOB(n,d) ([]{ static const double v = getenv(#n)?atof(getenv(#n)):(d); return v; }())
#define MS(x) (Duration(long((x)*1e6)))
#define X(d,f) (Duration(long((d).count()*(f))))
