
#![allow(unsafe_code, missing_docs, static_mut_refs)]
use std::cell::Cell;
#[macro_export] macro_rules! knob { ($n:literal,$d:expr) => {{ static K: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d,|it| it.parse().unwrap())); *K }} }
const N: usize = 512;
struct S { last: u64, start: u64, reqs: u32, names: [&'static str; N], used: Vec<usize>, w: [(u64,u64); N], all: [(u64,u64); N], treqs: u64, tt: u64, windows: u64, flushed: u64, path: String }
thread_local! { static P: Cell<*mut S> = const { Cell::new(std::ptr::null_mut()) }; }
fn t() -> u64 { unsafe { std::arch::x86_64::_rdtsc() } }
pub fn on() { if let Ok(p) = std::env::var("X_MARKS") { P.set(Box::into_raw(Box::new(S{last:t(),start:t(),reqs:0,names:["";N],used:vec![],w:[(0,0);N],all:[(0,0);N],treqs:0,tt:0,windows:0,flushed:t(),path:format!("{p}.{}",std::process::id())}))); } }
#[inline(always)] pub fn req() { let p=P.get(); if !p.is_null() { unsafe { (*p).reqs+=1 } } }
#[inline(always)] pub fn m(n: &'static str) { let p=P.get(); if !p.is_null() { mark(unsafe{&mut *p},n) } }
#[inline(never)] fn mark(s:&mut S,n:&'static str){
  let now=t(); let mut i=(n.as_ptr() as usize).wrapping_mul(0x9e3779b97f4a7c15)>>55;
  while s.names[i].as_ptr()!=n.as_ptr() { if s.names[i].is_empty(){s.names[i]=n;s.used.push(i);break} i=(i+1)%N }
  s.w[i].0+=now-s.last; s.w[i].1+=1; s.last=now;
}
pub fn turn(){ let p=P.get(); if p.is_null(){return} let s=unsafe{&mut *p};
  if s.last-s.start<1_300_000 {return}
  let keep=true;
  for &i in &s.used { if keep {s.all[i].0+=s.w[i].0; s.all[i].1+=s.w[i].1;} s.w[i]=(0,0);}
  if keep {s.treqs+=s.reqs as u64; s.tt+=s.last-s.start; s.windows+=1}
  if s.reqs<5 && s.last-s.flushed>2_600_000_000 { s.flushed=s.last;
    let mut o=format!("{} {} {}\n",s.treqs,s.tt,s.windows);
    for &i in &s.used { o+=&format!("{} {} {}\n",s.names[i],s.all[i].0,s.all[i].1) }
    let p=s.path.clone(); std::fs::write(p,o).ok(); s.last=t(); }
  s.reqs=0; s.start=s.last;
}
