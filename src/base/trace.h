#pragma once
#include <sys/resource.h>
#include <cstdio>
#include <ctime>
#include "base/knob.h"
struct Trace {
  const char* who; int id; double t0=0, last=0, worst=0; rusage r0{}; double c0=0; int turns=0;
  static double now(clockid_t c=CLOCK_MONOTONIC){timespec t; clock_gettime(c,&t); return t.tv_sec*1e3+t.tv_nsec/1e6;}
  static void say(const char* w,int id,const char* what,double a,double b=0,long c=0,long d=0){ if(!KNOB("TR",0))return; FILE*f=fopen("/tmp/trace","a"); fprintf(f,"%.0f %s%d %s %.1f %.1f %ld %ld\n",now(),w,id,what,a,b,c,d); fclose(f);}
  void turn(){ if(!KNOB("TR",0))return; double t=now();
    if (t-last>KNOB("TR",0)&&last>0){ rusage r; getrusage(RUSAGE_THREAD,&r); say(who,id,"turn",t-last,now(CLOCK_THREAD_CPUTIME_ID)-c0,r.ru_nivcsw-r0.ru_nivcsw,r.ru_minflt-r0.ru_minflt); t0=0;}
    if (t-t0>2){ getrusage(RUSAGE_THREAD,&r0); c0=now(CLOCK_THREAD_CPUTIME_ID); t0=t;}
    last=now(); }
  double said=0;
  void high(const char* what,double v,double limit){ if(v<limit||!KNOB("TR",0))return; if(v>worst)worst=v; if(now()-said>100){say(who,id,what,worst); said=now(); worst=0;} }
};
