Zaffre's lib/ directory has unmodified copies of the following libraries. Each is under its own license; where several
are listed, see the library's site. License texts and NOTICE files are in the META-INF directory of the jars that have
them. The source code of each library is on Maven Central, under the coordinates given here.
<#list dependencyMap as entry>
<#assign library = entry.getKey()/>

${library.name!library.artifactId} (${library.groupId}:${library.artifactId}:${library.version})
    ${entry.getValue()?join("; ")}
<#if library.url??>
    ${library.url}
</#if>
</#list>

The jars of the following libraries lack the notice that their license requires.

com.github.luben:zstd-jni, BSD 2-Clause
    Copyright (c) 2015, Luben Karavelov. All rights reserved.
    It contains Zstandard, BSD 3-Clause: Copyright (c) Meta Platforms, Inc. and affiliates. All rights reserved.
com.google.protobuf:protobuf-java, com.google.protobuf:protobuf-java-util, BSD 3-Clause
    Copyright 2008 Google Inc. All rights reserved.
org.codehaus.mojo:animal-sniffer-annotations, MIT
    Copyright (c) 2008 Kohsuke Kawaguchi and codehaus.org.
org.jline:jline-native, org.jline:jline-reader, org.jline:jline-terminal, org.jline:jline-terminal-ffm, BSD 3-Clause
    Copyright (c) the original author or authors. All rights reserved.
org.locationtech.jts:jts-core, Eclipse Distribution License 1.0, which is BSD 3-Clause
    Copyright (c) 2016 Vivid Solutions, Martin Davis and others.
org.pcollections:pcollections, MIT
    Copyright (c) 2008, 2022 Harold Cooper and Ran Ari-Gur. All rights reserved.
redis.clients.authentication:redis-authx-core, MIT
    Copyright 2024, Redis Ltd. and Contributors

BSD 3-Clause License; the BSD 2-Clause License lacks the third condition

Redistribution and use in source and binary forms, with or without modification, are permitted provided that the
following conditions are met:

1. Redistributions of source code must retain the above copyright notice, this list of conditions and the following
   disclaimer.
2. Redistributions in binary form must reproduce the above copyright notice, this list of conditions and the following
   disclaimer in the documentation and/or other materials provided with the distribution.
3. Neither the name of the copyright holder nor the names of its contributors may be used to endorse or promote products
   derived from this software without specific prior written permission.

THIS SOFTWARE IS PROVIDED BY THE COPYRIGHT HOLDERS AND CONTRIBUTORS "AS IS" AND ANY EXPRESS OR IMPLIED WARRANTIES,
INCLUDING, BUT NOT LIMITED TO, THE IMPLIED WARRANTIES OF MERCHANTABILITY AND FITNESS FOR A PARTICULAR PURPOSE ARE
DISCLAIMED. IN NO EVENT SHALL THE COPYRIGHT HOLDER OR CONTRIBUTORS BE LIABLE FOR ANY DIRECT, INDIRECT, INCIDENTAL,
SPECIAL, EXEMPLARY, OR CONSEQUENTIAL DAMAGES (INCLUDING, BUT NOT LIMITED TO, PROCUREMENT OF SUBSTITUTE GOODS OR
SERVICES; LOSS OF USE, DATA, OR PROFITS; OR BUSINESS INTERRUPTION) HOWEVER CAUSED AND ON ANY THEORY OF LIABILITY,
WHETHER IN CONTRACT, STRICT LIABILITY, OR TORT (INCLUDING NEGLIGENCE OR OTHERWISE) ARISING IN ANY WAY OUT OF THE USE OF
THIS SOFTWARE, EVEN IF ADVISED OF THE POSSIBILITY OF SUCH DAMAGE.

MIT License

Permission is hereby granted, free of charge, to any person obtaining a copy of this software and associated
documentation files (the "Software"), to deal in the Software without restriction, including without limitation the
rights to use, copy, modify, merge, publish, distribute, sublicense, and/or sell copies of the Software, and to permit
persons to whom the Software is furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in all copies or substantial portions of the
Software.

THE SOFTWARE IS PROVIDED "AS IS", WITHOUT WARRANTY OF ANY KIND, EXPRESS OR IMPLIED, INCLUDING BUT NOT LIMITED TO THE
WARRANTIES OF MERCHANTABILITY, FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE AUTHORS OR
COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR
OTHERWISE, ARISING FROM, OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN THE SOFTWARE.
