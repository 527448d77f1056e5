<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
 <CstmrCdtTrfInitn>
  <GrpHdr>
   <MsgId>PAYROLL-5</MsgId>
   <CreDtTm>2020-05-28T09:00:00</CreDtTm>
   <NbOfTxs>2</NbOfTxs><CtrlSum>15.50</CtrlSum>
   <InitgPty/>
  </GrpHdr>
  <PmtInf>
   <PmtInfId>MAY</PmtInfId>
   <PmtMtd>TRF</PmtMtd>
   <CtrlSum>15.5</CtrlSum>
   <ReqdExctnDt><Dt>2020-05-29</Dt></ReqdExctnDt>
   <Dbtr><Nm>Smith &amp; Co</Nm></Dbtr>
   <DbtrAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAcct>
   <DbtrAgt><FinInstnId/></DbtrAgt>
   <CdtTrfTxInf>
    <PmtId><InstrId>I-1</InstrId><EndToEndId><![CDATA[MAY-<1>]]></EndToEndId></PmtId>
    <Amt><InstdAmt Ccy="EUR">12.500</InstdAmt></Amt>
    <CdtrAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></CdtrAgt>
    <Cdtr><Nm>M&#252;ller</Nm></Cdtr>
    <CdtrAcct><Id><Othr><Id>2</Id></Othr></Id></CdtrAcct>
    <RmtInf><Ustrd>Salary</Ustrd><Ustrd>for May</Ustrd></RmtInf>
   </CdtTrfTxInf>
   <CdtTrfTxInf>
    <PmtId><EndToEndId>MAY-2</EndToEndId></PmtId>
    <Amt><InstdAmt Ccy="EUR">3</InstdAmt></Amt>
    <CdtrAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></CdtrAgt>
    <CdtrAcct><Id><IBAN>NO9386011117947</IBAN></Id></CdtrAcct>
    <RmtInf><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf>
   </CdtTrfTxInf>
  </PmtInf>
 </CstmrCdtTrfInitn>
</Document>
