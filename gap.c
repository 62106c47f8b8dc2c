#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <sched.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
double lost[16][3];
void*run(void*a){long i=(long)a;cpu_set_t s;CPU_ZERO(&s);CPU_SET(16+i,&s);sched_setaffinity(0,sizeof s,&s);double b=now(),l=b,n;while((n=now())<b+2e6){double g=n-l;if(g>5)lost[i][0]+=g;if(g>30)lost[i][1]+=g;if(g>200)lost[i][2]+=g;l=n;}return 0;}
int main(){pthread_t t[16];double s[3]={0};for(long i=0;i<16;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<16;i++){pthread_join(t[i],0);for(int k=0;k<3;k++)s[k]+=lost[i][k]/16/2e4;}printf("gaps %% >5us %.2f >30us %.2f >200us %.2f\n",s[0],s[1],s[2]);}
